// The format of AWS's `config` and `credentials` files, as its command-line tool reads them.
#pragma once

#include <map>
#include <string>

#include "base/fail.h"

namespace freezeframe::runtime {

// By key, in lower case. A key that is indented beneath `s3 =` is "s3.KEY". A value that goes on
// over further lines has its line breaks.
using AwsSection = std::map<std::string, std::string>;

// By heading, as in "default" or "profile a b", with no quotes or spare spaces.
using AwsSections = std::map<std::string, AwsSection>;

// An error names the line, and quotes none of it, since it may hold a secret.
Result<AwsSections> parse_aws_file(std::string_view text);

}  // namespace freezeframe::runtime
