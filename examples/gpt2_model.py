"""A Hugging Face model is returned as it is. `AutoModelForCausalLM.from_pretrained(name)` works too."""

from transformers import GPT2Config, GPT2LMHeadModel


def build(shape, classes, width=32, layers=2, dropout=0.1):
    sizes = {"vocab_size": classes, "n_positions": shape[0], "n_embd": width, "n_layer": layers, "n_head": 2}
    dropouts = dict.fromkeys(["attn_pdrop", "embd_pdrop", "resid_pdrop"], dropout)
    return GPT2LMHeadModel(GPT2Config(**sizes, **dropouts, bos_token_id=0, eos_token_id=0))
