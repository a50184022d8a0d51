# A tagger had a class for each word

- **Found by** a model tester of tasks and their numbers: `label_flip` trained on the labels 197 to 199, of three tags.
- **Cause.** One number was the vocabulary, the classes and even the targets of a regression on tokens.
- **Fix.** `Form.vocabulary` is apart. Tags are numbered and checked like any labels. Stored runs keep the flaw `tags_as_tokens`.
- **Still a guess.** Tags and next tokens have one shape, so `are_tokens` looks at the values. Taking all for tags would shrink a language model whose largest id is never a label.
  A model tester suspected that a small vocabulary passes for tags, and sorting ten digits behind three signs did. So labels that are all but six of the ids are tokens too.
  With `classes`, labels keep their ids either way.
- **Cost.** A tagger plug-in that sized its embedding by `classes` fails, and needs a setting of its own.
- **Test.** tests/training/test_classes.py.
