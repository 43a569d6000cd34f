# Orders that keep their floor
