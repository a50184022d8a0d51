"""Turns texts into a token file, with a vocabulary learned from them: write_tokens.py OUT.bin TEXT..."""

import sys
from pathlib import Path

import numpy as np
from tokenizers import ByteLevelBPETokenizer

out, *texts = sys.argv[1:]
tokenizer = ByteLevelBPETokenizer()
tokenizer.train(texts, vocab_size=1024, show_progress=False)
with Path(out).open("wb") as file:
    for text in texts:
        np.array(tokenizer.encode(Path(text).read_text()).ids, np.uint16).tofile(file)
