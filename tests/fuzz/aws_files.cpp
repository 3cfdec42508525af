// Any bytes, as an AWS config file, are refused or give sections. Comments change nothing.
#include "runtime/object_stores/aws_files.h"

#include "base/check.h"

using namespace freezeframe;
using namespace freezeframe::runtime;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  std::string commented;
  for (const char c : text) commented += c == '\n' ? "\n  # a = b\n\n" : std::string(1, c);
  const Result<AwsSections> sections = parse_aws_file(text);
  const Result<AwsSections> again = parse_aws_file(commented);
  CHECK(sections ? again && *again == *sections : !again, "comments change nothing");
  return 0;
}
