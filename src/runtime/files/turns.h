// Commands that read a shared file, change it and replace it take turns, so that none loses
// another's change.
#pragma once

#include <filesystem>

#include "runtime/descriptor.h"

namespace freezeframe {

// `path` is a folder, or a file that is never replaced. The turn lasts as long as the result.
Result<Descriptor> wait_for_turn_at(const std::filesystem::path& path);

// The same for a file that is replaced, or does not exist yet. It makes the file's folder.
Result<Descriptor> wait_for_turn_to_replace(const std::filesystem::path& file);

// The file that a link leads to. Replacing the link itself would leave that file as it was.
std::filesystem::path behind_links(const std::filesystem::path& file);

}  // namespace freezeframe
