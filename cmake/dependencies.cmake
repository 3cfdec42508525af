# The outside libraries, as one target.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)

add_library(dependencies INTERFACE)

# These face the network, so they are the system's and get its fixes, except in a program that has
# the property LINKS_ARCHIVES.
foreach(name ssl crypto)
  find_library(${name}_shared lib${name}.so REQUIRED)
  find_library(${name}_archive lib${name}.a)
  target_link_libraries(dependencies INTERFACE
      $<IF:$<BOOL:$<TARGET_PROPERTY:LINKS_ARCHIVES>>,${${name}_archive},${${name}_shared}>)
endforeach()
foreach(name zstd xxhash absl_time absl_time_zone absl_civil_time absl_strings
             absl_strings_internal absl_int128 absl_base absl_raw_logging_internal
             absl_throw_delegate absl_spinlock_wait)
  find_library(${name}_archive lib${name}.a REQUIRED)
  target_link_libraries(dependencies INTERFACE ${${name}_archive})
endforeach()
target_link_libraries(dependencies INTERFACE Boost::headers Threads::Threads ${CMAKE_DL_LIBS})

# Reads packet captures. Debian's archive can also listen on D-Bus, which cannot be linked
# statically; reading files never calls those two functions.
find_library(pcap_shared libpcap.so REQUIRED)
find_library(pcap_archive libpcap.a)
add_library(pcap INTERFACE)
set(links_archives $<BOOL:$<TARGET_PROPERTY:LINKS_ARCHIVES>>)
target_link_libraries(pcap INTERFACE $<IF:${links_archives},${pcap_archive},${pcap_shared}>)
foreach(function dbus_create dbus_findalldevs)
  target_link_options(pcap INTERFACE $<${links_archives}:-Wl,--defsym=${function}=abort>)
endforeach()
