"""Small input files that every release reads."""

import numpy as np


def write_rows(directory, seed):
    random, path = np.random.default_rng(seed), directory / f"{seed}.libsvm"
    with path.open("w") as file:
        for values in random.normal(size=(500, 8)):
            features = (f"{index}:{value:.3f}" for index, value in enumerate(values, 1))
            print(int(values[0] + random.logistic() > 0), *features, file=file)
    return path


def write_table(directory, seed):
    random, path = np.random.default_rng(seed), directory / f"{seed}.csv"
    rows = (f"{int(random.random() < site / 9)},s{site}\n" for site in random.integers(1, 9, 500))
    path.write_text("label,site\n" + "".join(rows))
    return path
