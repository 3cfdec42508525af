# Assembles the Python package in python/ of the build folder. setup.py takes the extension from
# there.
if(FREEZEFRAME_SANITIZE)
  return()
endif()
set(Python_ROOT_DIR /usr CACHE PATH "Where to look for Python first")
find_package(Python 3.9 QUIET COMPONENTS Interpreter Development.Module)
if(Python_FOUND)
  find_package(pybind11 2.10 QUIET CONFIG)
endif()
if(NOT pybind11_FOUND)
  message(STATUS "Leaving out the Python package, which needs python3-dev and pybind11-dev")
  return()
endif()

set(package ${CMAKE_CURRENT_BINARY_DIR}/freezeframe)
file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(_native NO_EXTRAS ${sources})
link_into_module(_native)
set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})

file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/freezeframe
     freezeframe/*.py freezeframe/*.pyi freezeframe/py.typed)
foreach(file IN LISTS files)
  configure_file(freezeframe/${file} ${package}/${file} COPYONLY)
endforeach()
