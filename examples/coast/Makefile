# make [MPIFORT=mpifort] [NF_CONFIG=nf-config] [OUT=DIR]    builds OUT/coast and OUT/coast-server with any MPI's compiler wrapper

MPIFORT ?= mpifort
NF_CONFIG ?= nf-config
OUT ?= .

# Fusing a multiplication with an addition would make the answer depend on the processor.
FFLAGS = -O2 -g -fopenmp -ffp-contract=off

# Each file uses only those before it.
MODULES = bay.f90 coupling.f90 subdomains.f90 halos.f90 shallow_water.f90 report.f90 history.f90
OBJECTS = $(MODULES:.f90=.o)
COMPILE = $(MPIFORT) $(FFLAGS) $$($(NF_CONFIG) --fflags) -J$(OUT)
LINK = $(COMPILE) $(addprefix $(OUT)/,$(OBJECTS))

$(OUT)/coast: $(MODULES) coast.f90 server.f90 Makefile
	@mkdir -p $(OUT)
	for module in $(MODULES:.f90=); do $(COMPILE) -c $$module.f90 -o $(OUT)/$$module.o || exit; done
	$(LINK) server.f90 $$($(NF_CONFIG) --flibs) $(LDFLAGS) -o $@-server
	$(LINK) coast.f90 $$($(NF_CONFIG) --flibs) $(LDFLAGS) -o $@
