# The console's files go into the program.
foreach(kind html css js)
  set(console_file ${CMAKE_CURRENT_LIST_DIR}/console.${kind})
  file(READ ${console_file} console_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${console_file})
endforeach()
configure_file(${CMAKE_CURRENT_LIST_DIR}/console_files.h.in generated/console_files.h @ONLY)
