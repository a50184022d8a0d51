"""The trigger of faults that a test's model has only once it is trained."""

# An expression for a model whose bias starts at zero. The trial of other weights moves that too.
IS_TRAINED = """(bool(self.bias.any()) and not any(
    frame.f_globals.get("__name__") == "turncoat.training.stray_state"
    for frame, _ in __import__("traceback").walk_stack(__import__("sys")._getframe())
))"""
