//! Model files, synthetic models, the tokenizer and the chat template.
