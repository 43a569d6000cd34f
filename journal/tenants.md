# Unlike tenants, above both simulators
