# Each wiring in its best layout
