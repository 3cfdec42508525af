find_library(pugixml_archive libpugixml.a REQUIRED)
find_library(pugixml_shared libpugixml.so REQUIRED)
target_link_libraries(${library} PUBLIC pcap
                      $<IF:${links_archives},${pugixml_archive},${pugixml_shared}>)
