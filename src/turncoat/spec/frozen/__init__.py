"""The frozen folder: all that a run's plug-ins see of their author's files."""
