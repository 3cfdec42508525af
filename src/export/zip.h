// Several files as one ZIP archive, with no compression.
#pragma once

#include "export/output.h"

namespace freezeframe {

// The same files give the same bytes. It fails as `usage` past 65,534 files or 4 GiB.
Result<> write_zip(const Files& files, const Output::Append& append);

}  // namespace freezeframe
