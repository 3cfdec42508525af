// A certificate's serial number, as tools print it.
#pragma once

#include <string>
#include <vector>

#include "freezeframe/error.h"

namespace freezeframe {

// The numbers that the text may mean, in hexadecimal as `cert --list` prints them. There are none
// if it is no serial number, and two if its digits may be decimal or hexadecimal. It may be:
//
//   3F9A61C07B2D44E1   0x3f9a61c07b2d44e1   3f:9a:61:c0:7b:2d:44:e1   3f 9a 61 c0 7b 2d 44 e1
//   serial=3F9A61C07B2D44E1   4583083050131080417
//   Serial Number: 4583083050131080417 (0x3f9a61c07b2d44e1)
std::vector<std::string> serials_spelled_by(std::string_view text);

// Whether a credential may have this name.
bool is_credential_name(std::string_view text);

// Fails unless it is a name or a serial number, since it would revoke nothing.
Result<> check_revocation(std::string_view entry);

}  // namespace freezeframe
