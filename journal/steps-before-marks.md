# Steps before marks

## The problem

On eight cores, 0.9.0 closed out 5,438 of the 30,000 honest portfolios in `margin-day.toml`. After the second jump it refused 87% of marks for four minutes, and nobody knew why.
