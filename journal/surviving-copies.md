# Ranked copies that survive a refresh

Any change of a worker's blocks discarded its ranked copies. A large worker made them again in every refresh, while it pulled the model, or else ran its pass without them.
The copies now stay: their ranks are shifted in place, and added blocks take the memory of removed ones.
