# Expected failures. Their scripts measure time and memory, which the sanitizers distort.
if(REELFS_SANITIZERS)
  return()
endif()

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases.txt)
file(STRINGS cases.txt cases REGEX "^[a-z]")
foreach(case IN LISTS cases)
  separate_arguments(case)
  list(POP_FRONT case expectation script variant)
  string(JOIN / name known_bug ${script} ${variant})
  add_test(NAME ${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run-case ${expectation} $<TARGET_FILE:reelfs> ${script})
  set_tests_properties(${name} PROPERTIES ${process_test_properties} COST 100 SKIP_RETURN_CODE 77)
  if(variant)
    set_tests_properties(${name} PROPERTIES ENVIRONMENT CASE=${variant})
  endif()
endforeach()
