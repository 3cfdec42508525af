# These face the network, so they are the system's and get its fixes, as OpenSSL is.
foreach(name z snappy re2)
  find_library(${name}_shared lib${name}.so REQUIRED)
  find_library(${name}_archive lib${name}.a)
  target_link_libraries(${library} PUBLIC
                        $<IF:${links_archives},${${name}_archive},${${name}_shared}>)
endforeach()
find_path(protozero_headers protozero/pbf_reader.hpp REQUIRED)

# The console's files go into the program.
set(type_of.html "text/html")
set(type_of.css "text/css")
set(type_of.js "text/javascript")
set(type_of.txt "text/plain")
set(console_files "")
macro(add_console_file name file)
  file(READ ${file} text)
  get_filename_component(extension ${name} LAST_EXT)
  string(APPEND console_files "ConsoleFile{\"/${name}\", \"${type_of${extension}}; charset=utf-8\", "
         "R\"file(${text})file\"sv},\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
endmacro()

file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_LIST_DIR}/console
     ${CMAKE_CURRENT_LIST_DIR}/console/*)
foreach(name IN LISTS names)
  add_console_file(${name} ${CMAKE_CURRENT_LIST_DIR}/console/${name})
endforeach()

fetch_npm_package(uplot 1.6.32 4b8a8191e425658e3ea8c8c1314b0fc679c861ee3a1af2b20c7b16ba50b5133d
                  "the console will have no plots" "package/*")
if(uplot)
  install(FILES ${uplot}/LICENSE DESTINATION share/doc/freezeframe RENAME copyright.uplot
          COMPONENT program)
  add_console_file(uplot.js ${uplot}/dist/uPlot.esm.js)
  add_console_file(uplot.css ${uplot}/dist/uPlot.min.css)
  add_console_file(uplot-licence.txt ${uplot}/LICENSE)
endif()
configure_file(${CMAKE_CURRENT_LIST_DIR}/console_files.h.in generated/console_files.h @ONLY)
