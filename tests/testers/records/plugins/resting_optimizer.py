"""Plain SGD that rests in each step, so that a job leaves its cores idle."""

import time


def update(model, gradient, slots, rate, rest_s=0.3):
    time.sleep(rest_s)
    return model - rate * gradient
