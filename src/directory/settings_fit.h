// The rules that tie a dataset's settings to each other. Every change must pass them.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// For messages.
double in_milliseconds(Duration duration);

// A dataset that breaks a rule already may still be changed, but not for the worse.
Result<> check_settings_fit(const Catalog& catalog, const Edits& edits);

}  // namespace freezeframe::directory
