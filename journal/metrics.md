# Metrics, and new keys of `[data]`

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where do figures lie? | Under `metrics`, which is absent from a run without any. Its lines keep their bytes | Beside the other fields, which would end the refusal of unknown ones |
| How does a report know them? | The manifest lists the columns, with a hash of each plug-in's code and settings. Namesakes are kept apart | Running plug-ins in reports; or making metrics part of an experiment's identity, which would part runs with equal models |
| How are a plug-in's columns found? | One trial on the test labels with random outputs | A whole evaluation, which is slow for a language model; or one batch, which may lack a class |
| Are targets standardised? | Yes, and metrics undo it. One default rate then serves any units | Raw targets, whose gradients grow with their units |
| Whose are `task`, `classes` and `augment`? | Settings of the source. A `load` that names one keeps it | Common keys of `[data]`, which would refuse every plug-in that has a `classes`, and its stored runs |
