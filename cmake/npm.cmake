# Fetches a package, unpacks the files that match `pattern`, and sets the variable of the package's
# name to their folder. With no npm or no network, give its archive as -DNAME_ARCHIVE=FILE.
function(fetch_npm_package name version sha256 otherwise pattern)
  string(TOUPPER ${name}_ARCHIVE given)
  set(${given} "" CACHE FILEPATH "${name}-${version}.tgz, as `npm pack` gives it")
  set(home ${PROJECT_BINARY_DIR}/${name}-${version})
  set(archive ${${given}})
  if(NOT archive)
    set(archive ${home}.tgz)
    if(NOT EXISTS ${archive})
      execute_process(COMMAND npm pack --silent --prefer-offline ${name}@${version}
                      WORKING_DIRECTORY ${PROJECT_BINARY_DIR} TIMEOUT 60 OUTPUT_QUIET)
    endif()
  endif()
  if(NOT EXISTS ${archive})
    message(WARNING "`npm pack ${name}@${version}` failed, so ${otherwise}. "
                    "Install npm, or give -D${given}=FILE, and configure again.")
    return()
  endif()

  file(SHA256 ${archive} found)
  if(NOT found STREQUAL sha256)
    message(FATAL_ERROR "${archive} is not ${name} ${version}: its SHA-256 differs")
  endif()
  if(NOT EXISTS ${home})
    file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${home} PATTERNS ${pattern})
  endif()
  set(${name} ${home}/package PARENT_SCOPE)
endfunction()
