import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/"] },
  js.configs.recommended,
  { files: ["*/src/main/**/*.js"], languageOptions: { globals: globals.browser } },
  { files: ["*/src/test/**/*.js"], languageOptions: { globals: globals.node, sourceType: "commonjs" } },
];
