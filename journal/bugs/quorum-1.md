# A packed lease paid out a second time

A model found it in 0.7.0. It is the same bug as [sleep-1](sleep-1.md).
