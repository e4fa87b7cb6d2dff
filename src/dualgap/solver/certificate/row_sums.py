"""The sums over rows that the certificate and the controller need.

LOSS_SUM             loss_i(margin_i)
DUAL_SUM             -loss_i*(-alpha'_i) of the repaired duals
DUAL_MAGNITUDE       a bound on the magnitudes of the terms of DUAL_SUM
MARGIN_SENSITIVITY   weight_i * (the margin's term count * the loss's slope)^2
ROW_RESIDUAL         loss_i + loss_i*(-alpha_i) + alpha_i * margin_i, which is nonnegative
REPAIRED_RESIDUAL    the same for the repaired duals
GRADIENT_SUM         loss_i'(margin_i)
CURVATURE_SUM        loss_i''(margin_i)
WEIGHT_SUM           weight_i
"""

LOSS_SUM, DUAL_SUM, DUAL_MAGNITUDE, MARGIN_SENSITIVITY, ROW_RESIDUAL, REPAIRED_RESIDUAL = range(6)
GRADIENT_SUM, CURVATURE_SUM, WEIGHT_SUM = range(6, 9)
SUM_COUNT = 9
