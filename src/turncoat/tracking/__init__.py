"""Sends committed steps' metrics to W&B, MLflow or TensorBoard, from a process that only reads the runs."""
