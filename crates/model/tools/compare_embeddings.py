#!/usr/bin/env python3
"""Compares the vectors of running servers with sentence-transformers, and measures their throughput in turns."""

import argparse
import random
import statistics
import time
from pathlib import Path
from typing import Any

import numpy as np
from compare_encoders import post_json
from sentence_transformers import SentenceTransformer

MIN_SIMILARITY = 0.9999
RUN_COUNT = 3
CHARACTERS = "aeiostnAEİßéñøΣσ東京한글ไทย☃😀 \t\n\u00a0\u200b\u0301\x00\ufffd.,'-$#¿—19"


def build_inputs(model: Any) -> dict[str, list[str]]:
    documents = "\n\n".join(path.read_text() for path in sorted((Path(__file__).parents[3] / "docs").glob("*.md")))
    generator = random.Random(1)
    inputs = {
        "sentences": documents.split(". ")[:500],
        "passages": [documents[start : start + 700] for start in range(0, 70_000, 700)],
        "unusual": ["a" * 101, "[SEP] x[MASK]", *("".join(generator.choices(CHARACTERS, k=30)) for _ in range(300))],
    }
    return {
        name: [text for text in texts if len(model.tokenizer.encode(text)) <= model.max_seq_length]
        for name, texts in inputs.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="the directory of the model that the servers have")
    parser.add_argument("urls", nargs="+", help="each ends in /v1; the first is layerpool's")
    arguments = parser.parse_args()
    model = SentenceTransformer(arguments.model)
    for name, texts in build_inputs(model).items():
        expected = model.encode(texts, normalize_embeddings=True)
        token_count = sum(len(model.tokenizer.encode(text)) for text in texts)
        print(f"{name}: {len(texts)} inputs, {token_count} tokens")
        rates: dict[str, list[float]] = {url: [] for url in arguments.urls}
        similarities = {}
        for url in arguments.urls * RUN_COUNT:
            start_time = time.monotonic()
            data = post_json(f"{url}/embeddings", {"input": texts})["data"]
            rates[url].append(token_count / (time.monotonic() - start_time))
            similarities[url] = (np.array([item["embedding"] for item in data]) * expected).sum(1).min()
        for url, values in rates.items():
            speed = f"{statistics.median(values):.0f} tokens/s ({min(values):.0f} to {max(values):.0f})"
            print(f"  {url}: lowest cosine similarity {similarities[url]:.7f}, {speed}")
        if not similarities[arguments.urls[0]] >= MIN_SIMILARITY:
            raise SystemExit(f"expected a similarity of at least {MIN_SIMILARITY}")


if __name__ == "__main__":
    main()
